# Crowds

**The problem.** At 0fba283, on four cores with TLS, 4,000 clients lost 12 locks when all servers were killed for 5 s. With 24,000 that started at once on two
other cores, 659 lost their locks amid repeated elections. On the servers' own cores those 24,000 allowed about one commit in six minutes, and the cluster did not
recover even after their writes had timed out.
