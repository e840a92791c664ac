# Needs a running cluster: tagline up --dir data --port 23000 --workers 2
import subprocess, os, json, time, random, threading
T=os.environ.get("TAGLINE","target/release/tagline"); os.environ.setdefault("TAGLINE_CLUSTER","127.0.0.1:23000,127.0.0.1:23001,127.0.0.1:23002")
class Case:
    """`@` in any text stands for a fresh prefix."""
    def __init__(s,name): s.name=name; s.p="t%d_"%random.randrange(10**7); s.out=[]; s.jobs=set()
    def t(s,*a,show=False):
        try: r=subprocess.run([T,*[x.replace("@",s.p) for x in a]],capture_output=True,text=True,timeout=40)
        except subprocess.TimeoutExpired: s.say("TIMEOUT",a); return ""
        if show or r.returncode: s.say("rc",r.returncode,"\n".join(l for l in (r.stdout+r.stderr).splitlines() if not l.startswith("warning: ") )[:700])
        return r.stdout
    def say(s,*a): s.out.append(" ".join(map(str,a)).replace(s.p,""))
    def mk(s,*n):
        for x in n: s.t("stream","create","@"+x,"--partitions","1")
    def sql(s,q,*a): return s.t("sql","-e","SET 'tasks'='1'; SET 'partitions'='1';"+q,*a,show=bool(a))
    def w(s,n,*r): s.t("stream","write","@"+n,*map(json.dumps,r))
    def r(s,*n):
        for x in n: s.say(" ",x+":",s.t("stream","read","@"+x).replace("\n"," ")[:1100])
def run(*fs):
    def go(f,*a):
        c=Case(f.__name__+str(a)); f(c,*a)
        for j in [l.split()[0] for l in c.t("job","list").splitlines() if l.startswith(c.p)]: c.t("job","stop",j)
        print("==",c.name,"\n"+"\n".join(c.out),flush=True)
    ts=[threading.Thread(target=go,args=f if isinstance(f,tuple) else (f,)) for f in fs]
    [t.start() for t in ts]; [t.join() for t in ts]
def ts(sec,base=int(time.time())//3600*3600-7200): return time.strftime("%Y-%m-%d %H:%M:%S",time.gmtime(base+sec))
S=time.sleep
TTL=lambda t:f"SET 'table.exec.state.ttl'='{t}';"
IN="CREATE TABLE @in (k STRING, v BIGINT, ts TIMESTAMP(3), pt AS PROCTIME(), WATERMARK FOR ts AS ts);"
def R(k,v,t): return dict(k=k,v=v,ts=ts(t))
