# Four tests assumed the timing of a server

Status: fixed

Found by a model that ran the black-box tests with randomly paused servers. Each test failed once.

| Test | Cause | Fix |
|---|---|---|
| `test_slow_write_is_logged_by_the_gateway_and_the_stores` | It hung the disk of a replica that had not yet joined the epoch, so that replica had no write to report | It waits until the replica follows the writer |
| `test_plain_client_reconnects_only_after_an_undone_resize` | It slept for 2 s, and assumed that the gateway had seen a resize | It waits until the gateway has logged the resize |
| `test_f1_p5_slow_flusher_delays_writes_without_errors` | No store had throttled after five journals of writes, probably because the paused servers made the load slower than the flusher | None. A wait for the throttle was looser, and was undone. The test has not failed without the injected pauses |
| `test_new_export_name_admits_a_new_disk_but_not_the_disconnected_one` | The gateway refuses a replacement of a disk that is in use, and the fenced disk is in use during each reconnect that QEMU attempts | The gateway [waits for the reconnect](new_disk_refused_during_fenced_reconnect.md), and the test is unchanged |
