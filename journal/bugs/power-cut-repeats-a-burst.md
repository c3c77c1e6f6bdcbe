# A power cut repeated a burst of results

- **Found by** a model that read the manual against the promises.
- **How it showed.** The cursor of a library or a terminal was synced only as often as took a fifth of the time, so a power cut could repeat many results. No real power cut was tried.
- **Cause.** The sync was rationed for speed.
- **Fix.** The cursor is synced before each result is acted on. The ration is gone.
- **Test.** `a_terminals_cursor_is_synced_before_each_result_however_fast_they_come`. It replaces the expected failure, which read the note that only a whole save writes.
- **What failed.** A replay of 2,000 results took 0.34 s on ext4, against 0.06 to 0.12. On a busy disk it took 0.97 s, and 100 live queries on a terminal fell 2.5 s behind in 10 s even with no recording. Such a client takes only as many results a second as its disk takes syncs, or half as many with a recording.
- **Cost.** With a recording, the first fix saved the whole cursor for each result. A tester's 100 live queries then fell 3.2 s behind in 10 s. It now syncs both files in place, and saves once a second.
- **Since then** [queries share a sync](cursor-sync-leaves-queries-behind.md).
