# Queries that are set aside

**Problem.** A subscriber had one search for all of its queries. A query that no relay would serve kept that search going, so it grew patient and ran into debt. When home then failed, the healthy queries inherited both.

**Decision.** There are two searches with the same rules, and one has the turn at a time. A query that home refuses, or leaves late while it serves others on time, belongs to the second. That runs only while the first has nothing to do.
The last query is never set aside, so a subscriber with one query behaves as before.

These were considered, and not built.

| Idea | Why not |
|---|---|
| Start the one search afresh when a healthy query becomes overdue | Every lost packet would start a quick round of the whole list for the refused query |
| Let results on time pay the debt during a search | Ten results a second would let the hopeless search run at full speed for ever |
| A search for each query | A subscriber with thousands of queries would have thousands of budgets |

If the first search never ends, the second never has the turn. So the first also asks for the queries that are set aside, after its own.
