import sys,subprocess,collections as C,re
roles={}
for l in open(sys.argv[2]):
    f=l.split()
    if len(f)>2: roles[f[0]]=f[2]
N=int(sys.argv[3]); modes=sys.argv[4]; which=sys.argv[5].split(',')
t=subprocess.run(['perf','script','-i',sys.argv[1],'-F','pid,ip,sym'],capture_output=True,text=True,errors='replace').stdout
tot=C.Counter(); D=C.defaultdict(C.Counter)
def sh(s): return re.sub(r'[()*]|\[.*\]','',s).split('/')[-1].replace('runtime.','r.')[-34:]
for b in t.split('\n\n'):
    L=b.strip().split('\n')
    if len(L)<2: continue
    p=L[0].strip(); r='idle' if p=='0' else roles.get(p,'other'); tot[r]+=1
    F=[(l.split(None,1)+['?'])[:2] for l in L[1:]]
    K=[s for a,s in F if a.startswith('ffff')]; U=[sh(s) for a,s in F if not a.startswith('ffff')]
    c='user'
    if K:
        c=next((s.split('sys_')[-1] for s in K if re.match('__(x64|se|do|ia32)_sys_',s)),K[-3] if len(K)>2 and 'SYSCALL' in K[-1] else K[-1])[:18]
        if any('fuse' in s for s in K): c+='F'
        if any('schedule' in s for s in K): c+=':s'
        elif any('wake_up' in s for s in K) or K[0]=='_raw_spin_unlock_irqrestore': c+=':w'
    D[r,'c'][c]+=1
    D[r,'l'][(K[0]+'<'+K[1] if len(K)>1 and 'spin' in K[0] else (K+U)[0]).replace('_raw_spin_','')]+=1
    for s in set(U): D[r,'u'][s]+=1
    for s in set(K): D[r,'k'][s]+=1
T=sum(tot.values())
print(' '.join('%s %.1f'%(k,100*v/T) for k,v in tot.most_common()))
for r in which:
    for m in modes: print('#',r,m,', '.join('%s %.0f'%(k,100*v/tot[r]) for k,v in D[r,m].most_common(N*(4 if m=='u' else 1))))
