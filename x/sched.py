import sys,os,ctypes,struct,subprocess,json,time
b=sys.argv[2]; c=ctypes.CDLL(None); S={}
for p in [b]+subprocess.run(['pgrep','-P',b],capture_output=True,text=True).stdout.split():
  try:
    role=open(f'/proc/{p}/cmdline').read().split('\0')[1]
    for t in os.listdir(f'/proc/{p}/task'):
        if sys.argv[1]=='set':
            v=os.environ.get(role)
            if v:
                sl,ni,po=(list(map(int,v.split(',')))+[0,0])[:3]
                c.syscall(314,int(t),struct.pack('IIQiIQQQ',48,po,0,ni,0,sl*1000,0,0),0)
        else: S[role]=S.get(role,0)+int(open(f'/proc/{p}/task/{t}/schedstat').read().split()[1])
  except Exception: pass
if sys.argv[1]=='a': json.dump([time.time(),S],open('ss','w'))
if sys.argv[1]=='z':
    t,A=json.load(open('ss')); print('q'+'/'.join('%.1f'%((S.get(k,0)-A.get(k,0))/1e9/(time.time()-t)) for k in('serve','mount','bench')))
