# A resuming backup fell silent

**Found by** a tester of backups, a model, by reading.

**How it showed.** A continuous backup that started again read every point and increment on its event loop, and sent no heartbeat meanwhile. On slow storage the server would take it for dead, and confirm changes of credentials without it.

**Fix.** Those reads run in a thread.

**Test.** In `tests/backup/test_continuous_backup.py`. It notes which thread reads each file, since a test with slow storage would depend on timing. It failed without the fix.
