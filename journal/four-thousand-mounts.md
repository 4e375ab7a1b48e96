# Four thousand mounts

**The question.** One machine of 32 cores runs out of processors at about 20,000 operations a second through 25 mounts, so it cannot say what the lab's 4,000 mounts do to the servers.
Do they hold 100,000 a second for ten minutes, and if not, what stops them? Do answers stay right, and locks held, when the committer dies, a tenth of the mounts is cut off, and all servers restart?
And how long do 4,000 starts of Python from one environment take? A few machines first say how many mounts one machine carries.
