import os,sys,time,random,json,subprocess as sp,shutil,re,ctypes,struct,statistics as st,urllib.request
W,rate,secs=sys.argv[1],sys.argv[2],int(sys.argv[3]); X=sys.argv[4:]; F=os.environ.get('F','target/release/flotilla'); d='/var/tmp/x32'; shutil.rmtree(d,ignore_errors=True)
up=sp.Popen([F,'up','--dir',d,'--workload',W,'--uniswap','tests/node_modules'],stdout=sp.PIPE,stderr=sp.STDOUT,text=True)
for l in up.stdout:
  if 'Ctrl-C' in l or l.startswith('ready'): break
nodes=json.load(open(d+'/cluster.json'))['nodes']; at=int(time.time())//2*2+int(os.environ.get('LEAD',14)); C=sorted(os.sched_getaffinity(0)); n=len(C); libc=ctypes.CDLL(None)
ld=sp.Popen([F,'load',W,'--dir',d,'--rate',rate,'--seconds',str(secs),'--start-at',str(at),'--seed',str(random.randrange(1<<30)),'--report',d+'/r.json'],stdout=sp.DEVNULL)
V=sys.argv[4].split(','); order=[]
while len(order)<secs:
  p=random.sample(V,len(V))
  for k in range(4): order+=p
def cpu(): return sum(sum(map(int,open(f"/proc/{x['pid']}/stat").read().rsplit(')')[1].split()[11:13])) for x in nodes)
cs=[]; was={}
for s in range(secs):
  time.sleep(max(0,at+s-time.time()-.01)); cs.append(cpu()); v=order[s].split('+'); k=0
  for x in nodes:
    for t in os.listdir(f"/proc/{x['pid']}/task"):
      try:
        t=int(t); name=open(f"/proc/{x['pid']}/task/{t}/comm").read().strip(); m=re.fullmatch(r'(engine|view|rt)-(\d+)',name); rt=bool(m) and m[1]=='rt' and x['role']!='verifier'; hot=x['role']=='builder' and (name in('sequencer','committer') or bool(m) and not rt); a=set(C)
        if 'pin' in v and hot and name!='sequencer': a={C[(n-2-int(m[2]))%n if m else n-1]}
        if 'own' in v and x['role']!='builder': a=set(C[:-6])
        if 'rt' in v and rt: a={C[k%(n-8 or 1)]}; k+=1
        sl=100000 if 'slice' in v and (hot or rt) else 0
        if was.get(t)==(a,sl): continue
        was[t]=(a,sl); os.sched_setaffinity(t,a)
        if os.sched_getscheduler(t)==0: libc.syscall(314,t,struct.pack('IIQiIQQQ',48,0,0,os.getpriority(0,t),0,sl,0,0),0)
      except OSError: pass
ld.wait(); up.terminate(); up.wait(); r=json.load(open(d+'/r.json')); S=r['series']; shutil.rmtree(d); print(W,rate,{k:round(v) for k,v in r['cpu_us_per_tx'].items()},r['refusal_reasons'])
for v in V:
  I=[i for i in range(5,secs-1) if order[i]==v]; N=sum(S[i]['receipts'] for i in I)
  print(v,len(I),'tps',N//len(I),'p50 %.1f p99 %.1f'%tuple(st.median(S[i][k] or 999 for i in I) for k in('p50_ms','p99_ms')),'mean p99 %.1f'%st.mean(min(S[i]['p99_ms'] or 200,200) for i in I),'us',round(sum(cs[i+1]-cs[i] for i in I)*1e4/N))
