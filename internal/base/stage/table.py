import sys,glob,collections
d,secs=sys.argv[1],int(sys.argv[2]); only=sys.argv[3:]
rows=[]
for f in glob.glob(d+'/*'):
    for l in open(f):
        p=l.split()
        if len(p)==3: rows.append((int(p[0]),p[1],int(p[2])))
end=max([t for t,n,v in rows if n=='g.close'] or [t for t,n,v in rows if n=='x.put'])-1500
by=collections.defaultdict(list)
for t,n,v in rows:
    if end-secs*1000<=t<=end: by[n].append(v/1000)
for n in sorted(by):
    v=sorted(by[n])
    if len(v)<20 or only and not any(n.startswith(o) for o in only): continue
    print(f"{n} {len(v)/secs:.0f}/s {sum(v)/len(v):.1f} {v[len(v)//2]:.1f} {v[len(v)*99//100]:.0f}")
