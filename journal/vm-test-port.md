# Porting the tests of VMs to versions and holders

**Problem.** About 70 files tested the inference of a VM's identity, mostly one file for each bug. They started a handover
for every migration, read the record's `destination`, and slept 4 s to show that a request was blocked.

**Decision.** The tests are regrouped by subject: `test_vm_attachments.py`, `test_vm_commands.py`, `test_vm_migration.py`,
`test_vm_migration_faults.py`, `test_vm_migration_images.py`, `test_vm_restore.py`, `test_vm_read_only.py`,
`test_vm_hot_plug.py`, `test_vm_gateway_state.py`, `test_vm_relay.py`, `test_vm_upgrade.py`, `test_confined_vms.py` and
`test_named_attachments.py`. A refusal is shown by a failed request, by QEMU's error message, or by the reason in
`volume info`, and then by the volume's content.

Keeping each file and replacing only its harness calls was rejected: most files set up a state that no longer exists, such as a
guest that has arrived with lost pages, or a write that waits for its source.

## Replaced tests

A test that the table lacks has kept its name, or has gained a few words, in one of those files. Names omit `test_`. Older files in
`bugs/` still name the tests of their time.

| Old file | Old test | Replacement, or why it has none |
|---|---|---|
| `activation_write_blocks_migration` | `destination_resumes_with_a_qcow2_disk` | `qcow2_disk_migrates_and_its_source_exits` |
| `activation_write_blocks_migration` | `activation_write_waits_if_the_source_has_written_since_the_header_read` | No write waits for a source: `first_write_of_the_destination_fences_the_source` |
| `blocked_destination_resume` | `destination_activates_a_bitmap_after_a_gateway_restart` | `qcow2_disk_migrates_and_its_source_exits` |
| `blocked_destination_resume` | `whole_volume_write_waits_only_if_it_changes_a_byte` | No write waits for a source: `first_write_of_the_destination_fences_the_source` |
| `blocked_destination_resume` | `source_write_after_an_unchanged_write_fences_the_destination` | `write_of_a_resumed_source_fences_the_destination` |
| `blocked_destination_resume` | `unchanged_write_does_not_overtake_a_waiting_write` | No write waits for a source: `first_write_of_the_destination_fences_the_source` |
| `confined_vms` | `grant_moves_with_the_attachment` | `handover_moves_the_grant` |
| `confined_vms` | `destination_succeeds_a_source_that_exits_after_the_end` | `handover end` now refuses beside two holders: `handover_does_not_end_while_both_gateways_have_a_holder` |
| `confined_vms` | `write_of_the_source_after_the_end_fences_the_destination` | `failed_migration_ends_the_grant_that_it_added` |
| `driver_reset_in_pre_copy` | `guest_is_refused_while_the_gateway_of_its_source_stays_down` | `migration_fails_while_the_gateway_of_its_source_is_down` |
| `driver_reset_in_pre_copy` | `guest_without_a_driver_writes_its_nbd_disk_after_a_migration` | `lost_pages_reach_no_nbd_disk` |
| `driver_reset_in_pre_copy` | `guest_without_a_driver_migrates_while_the_gateway_is_down` | `migration_fails_while_the_gateway_of_its_source_is_down` |
| `driver_reset_in_pre_copy` | `guest_with_its_ring_keeps_a_disk_whose_switchover_was_not_reported` | `outage_at_the_destination_defers_the_check_to_the_first_request` |
| `driver_reset_in_pre_copy` | `restart_of_the_destination_gateway_hides_no_lost_pages` | `migration_with_lost_pages_fails_and_can_be_repeated` |
| `driver_reset_in_pre_copy` | `resume_of_the_source_hides_no_lost_pages` | `migration_with_lost_pages_fails_and_can_be_repeated` |
| `fence_gaps` | `correct_destination_succeeds_a_source_with_a_closed_socket` | `closed_socket_fences_no_guest` |
| `fence_gaps` | `destination_does_not_succeed_a_resumed_source_whose_driver_restarted` | `write_of_a_resumed_source_fences_the_destination` |
| `fence_gaps` | `destination_does_not_succeed_a_source_that_was_resumed_twice` | `write_of_a_resumed_source_fences_the_destination` |
| `fence_gaps` | `destination_does_not_succeed_a_source_that_resumed_after_a_restart` | `first_writer_wins_across_a_gateway_restart` |
| `fence_gaps` | `destination_on_the_same_gateway_does_not_succeed_a_resumed_source` | `write_of_a_resumed_source_fences_the_destination` |
| `fence_gaps` | `restarts_before_the_migration_fence_nothing` | `first_writer_wins_across_a_gateway_restart` |
| `fence_gaps` | `outdated_buffer_is_not_written_to_an_nbd_disk_after_the_end_of_the_handover` | `lost_pages_reach_no_nbd_disk` |
| `handover_before_first_attach` | `booting_vm_keeps_its_disk_in_a_migration` | `handover_before_the_first_request_of_its_source` |
| `handover_before_first_attach` | `migrated_guest_first_starts_a_new_volume_after_the_handover` | `guest_first_starts_its_driver_after_the_migration` |
| `handover_edge_cases` | `read_only_source_reads_beside_its_destination` | `reader_keeps_its_disk_after_the_volume_has_become_writable` |
| `handover_edge_cases` | `handover_starts_after_the_source_has_exited` | `handover end` now refuses beside two holders: `handover_does_not_end_while_both_gateways_have_a_holder` |
| `handover_edge_cases` | `guest_with_lost_pages_cannot_migrate_after_a_reset` | Such a guest never arrives: `migration_with_lost_pages_fails_and_can_be_repeated` |
| `handover_edge_cases` | `guest_with_lost_pages_stays_refused_after_a_migration` | Such a guest never arrives: `migration_with_lost_pages_fails_and_can_be_repeated` |
| `handover_edge_cases` | `migrated_read_only_vm_excludes_a_writer` | `one_of_two_readers_migrates` |
| `handover_end_before_pre_copy` | `outdated_buffer_is_not_written` | `migration_with_lost_pages_fails_and_can_be_repeated` |
| `incoming_memory_check` | `destination_writes_a_new_volume_during_pre_copy` | `migration_copies_a_local_disk_into_a_new_volume` |
| `incoming_memory_check` | `disk_copy_continues_during_pre_copy` | `migration_copies_a_local_disk_into_a_new_volume` |
| `incoming_memory_check` | `guest_with_a_variable_store_resumes` | `destination_resumes_with_a_pflash_volume` |
| `incoming_memory_check` | `served_guest_restarts_its_driver_and_reconnects` | `destination_needs_no_command_after_the_crash_of_the_source_host` |
| `incoming_memory_check` | `destination_succeeds_an_exited_source_on_its_gateway` | `destination_succeeds_a_source_that_has_exited_meanwhile` |
| `live_disk_in_migration` | `owner_migrates_after_the_observer_is_saved` | `live_reader_does_not_affect_a_migration` |
| `live_disk_in_migration` | `observer_starts_after_the_switchover` | `live_reader_does_not_affect_a_migration` |
| `live_disk_in_migration` | `outdated_destination_waits_beside_a_running_source` | `live_reader_does_not_affect_a_migration` |
| `live_dump_in_handover` | `migration_follows_a_live_dump` | `event_before_the_migration_fences_nothing` |
| `migrated_vm_replug` | `migrated_vm_plugs_its_disk_after_a_refusal` | `disk_is_plugged_again_after_another_writer` |
| `migration` | `writes_of_a_migrated_nbd_guest_complete_when_the_source_exits` | No write waits for a source: `guest_migrates_and_returns_while_gateways_restart` |
| `migration_after_cancel` | `guest_migrates_after_a_cancelled_migration` | `guest_migrates_after_a_restart_in_a_cancelled_migration` |
| `mixed_disks_in_pre_copy` | `outdated_read_buffer_is_not_written_to_an_nbd_disk` | `lost_pages_reach_no_nbd_disk` |
| `plain_client_handover` | `destination_starts_after_a_restart_of_the_source_gateway` | `vm_succeeds_a_plain_source` |
| `plain_client_handover` | `destination_succeeds_a_source_that_never_wrote_again` | `vm_succeeds_a_plain_source` |
| `plain_client_handover` | `restore_needs_a_new_handover_after_a_new_plain_writer` | A state without a token has no age to check: `guest_of_a_plain_source_needs_an_unverified_handover` |
| `plain_client_handover` | `source_continues_after_the_end_and_the_exit_of_the_destination` | `source_continues_after_the_exit_of_the_destination` |
| `plain_client_handover` | `write_of_the_source_after_the_end_fences_the_destination` | An unverified destination is admitted on the operator's word, and P7 excludes it |
| `post_copy_migration` | `post_copy_destination_writes` | `destination_writes_during_post_copy` |
| `qcow2_source_exit` | `source_with_a_qcow2_disk_exits` | `qcow2_disk_migrates_and_its_source_exits` |
| `qcow2_variable_store` | `destination_resumes_before_the_source_exits` | `destination_resumes_with_a_qcow2_variable_store` |
| `read_only_migration_grants` | `source_that_has_exited_loses_its_grant` | `read_only_source_that_has_exited_loses_its_grant` |
| `read_only_migration_grants` | `both_grants_remain_until_one_vm_exits` | `handover end` now refuses beside two holders: `handover_does_not_end_while_both_gateways_have_a_holder` |
| `read_only_source_at_handover_end` | `read_only_source_reads_after_a_cancelled_migration` | `reader_keeps_its_disk_after_the_volume_has_become_writable` |
| `read_only_source_at_handover_end` | `destination_succeeds_a_read_only_source_after_the_end` | `reader_keeps_its_disk_after_the_volume_has_become_writable` |
| `read_only_source_restart` | `read_only_source_keeps_its_disk` | `reader_keeps_its_disk_after_the_volume_has_become_writable` |
| `read_only_vm_lifecycle` | `restored_read_only_vm_does_not_read_after_a_writer` | `read_only_vm_is_restored_unless_another_client_has_written` |
| `read_only_vm_lifecycle` | `read_only_vm_is_restored_under_an_unused_handover` | `read_only_vm_is_restored_unless_another_client_has_written` |
| `read_only_vm_lifecycle` | `migrated_read_only_vm_keeps_its_disk` | `one_of_two_readers_migrates` |
| `read_only_vm_lifecycle` | `owner_restarts_beside_a_live_vm` | `live_disk_reads_beside_a_vm` |
| `read_only_vm_takeover` | `vm_does_not_get_the_volume_back` | `forcing_command_fences_a_vm` |
| `reader_beside_refused_writer` | `reader_stays_connected` | An open handover no longer refuses a plain writer: `open_handover_admits_plain_readers_and_writers_at_its_source` |
| `reader_beside_refused_writer` | `reader_at_the_destination_stays_connected` | An open handover no longer refuses a plain writer: `open_handover_admits_plain_readers_and_writers_at_its_source` |
| `reader_beside_refused_writer` | `connecting_reader_is_admitted` | An open handover no longer refuses a plain writer: `open_handover_admits_plain_readers_and_writers_at_its_source` |
| `repair_queue_rank` | `volume_with_an_unsettled_handover_is_not_rebuilt_last` | No handover stays unsettled, so no volume is queued for that layout update |
| `restore_after_device_reset` | `restored_guest_is_refused_after_another_writer` | `restore_after_another_writer_is_refused` |
| `second_source_gateway_restart` | `backlog_of_a_stopped_source_fences_nothing` | `migration_fails_while_the_gateway_of_its_source_is_down` |
| `shared_read_only_volume` | `drain_moves_the_replica` | `drain_moves_a_replica_of_a_shared_read_only_volume` |
| `shared_read_only_volume` | `detach_from_the_migrated_vm_needs_force` | `each_reader_keeps_its_grant` |
| `shared_read_only_volume` | `later_vm_keeps_its_grant_when_the_migrated_vm_exits` | `each_reader_keeps_its_grant` |
| `source_gateway_restart_fences_destination` | `queued_writes_of_a_migrated_source_fence_nothing` | `migration_fails_while_the_gateway_of_its_source_is_down` |
| `source_gateway_restart_fences_destination` | `resume_after_the_queued_writes_fences_the_destination` | `first_writer_wins_across_a_gateway_restart` |
| `source_gateway_restart_fences_destination` | `write_queued_after_a_resume_fences_the_destination` | `first_writer_wins_across_a_gateway_restart` |
| `source_without_ring` | `outdated_buffer_is_not_written_after_a_takeover` | `migration_with_lost_pages_fails_and_can_be_repeated` |
| `source_without_ring` | `outdated_buffer_is_not_written_to_an_nbd_disk` | `lost_pages_reach_no_nbd_disk` |
| `source_without_ring` | `outdated_buffer_is_not_written_after_a_takeover_of_another_disk` | `lost_pages_reach_no_nbd_disk` |
| `source_without_ring` | `reconnect_without_a_handshake_fences_every_disk` | `reconnect_without_a_handshake_hides_no_lost_pages` |
| `source_without_ring` | `destination_on_the_same_gateway_is_fenced` | `migration_with_lost_pages_fails_and_can_be_repeated` |
| `source_without_ring` | `restart_after_a_migration_fences_no_disk` | `first_writer_wins_across_a_gateway_restart` |
| `uncommitted_switchover` | `correct_destination_succeeds_the_source` | `outage_at_the_destination_defers_the_check_to_the_first_request` |
| `unfenced_waiting_destination` | `only_one_vm_writes_after_an_outage_of_the_source` | `first_writer_wins_across_a_gateway_restart` and `migration_fails_while_the_gateway_of_its_source_is_down` |
| `unfenced_waiting_destination` | `write_in_a_second_backlog_fences_the_destination` | `first_writer_wins_across_a_gateway_restart` and `migration_fails_while_the_gateway_of_its_source_is_down` |
| `unsynced_log` | `restart_without_a_quorum_fences_nothing` | `outage_at_the_destination_defers_the_check_to_the_first_request` |
| `unsynced_log` | `restart_without_a_grant_fences_no_other_disk` | The record has no mark of an unsynced log: `migration_with_lost_pages_fails_and_can_be_repeated` |
| `unsynced_log` | `switchover_after_the_end_of_the_handover_clears_the_mark` | The record has no mark of an unsynced log: `migration_with_lost_pages_fails_and_can_be_repeated` |
| `unsynced_log` | `restart_after_the_end_of_the_handover_fences_an_outdated_destination` | The record has no mark of an unsynced log: `migration_with_lost_pages_fails_and_can_be_repeated` |
| `unverified_guests` | `restored_vm_that_adds_its_disk_by_the_monitor_is_refused` | `restore_checks_a_disk_that_the_monitor_has_added` |
| `unverified_guests` | `deferred_vm_adds_its_disk_under_a_handover_and_again_without` | `restore_checks_a_disk_that_the_monitor_has_added` |
| `unverified_guests` | `libvirt_vm_hot_plugs_a_disk_right_after_its_start` | The gateway no longer looks for libvirt's monitor, or at a process's age |
| `unverified_guests` | `handover_of_a_saved_vm_admits_no_plain_writer` | `restore_after_another_writer_is_refused` |
| `vm_attachments` | `paused_vm_that_was_taken_for_unplugged_does_not_return_after_another` | `paused_vm_whose_socket_stays_closed_keeps_its_volume` |
| `vm_attachments` | `loss_of_the_gateways_list_admits_no_other_vm` | `holder_keeps_its_volume` |
| `vm_attachments` | `read_only_vm_does_not_return_after_a_writer` | `readers_exclude_a_writer_while_their_gateway_is_down` and `reader_does_not_return_after_a_takeover_and_a_writer` |
| `vm_commands` | `vm_stays_fenced_after_a_takeover_although_its_gateway_forgets_it` | `fenced_vm_stays_fenced` |
| `vm_commands` | `handover_does_not_end_while_either_vm_may_be_running` | `handover_does_not_end_while_both_gateways_have_a_holder` |
| `vm_commands` | `gateway_that_cannot_save_its_list_refuses_only_new_vms_without_an_id` | `gateway_that_cannot_save_a_process_file_refuses_the_vm` |
| `vm_exit` | `source_exits_after_the_destination_has_submitted_a_write` | `source_exits_on_sigterm` |
| `vm_handover` | `attachment_moves_at_the_destinations_first_write` | `first_write_of_the_destination_fences_the_source` |
| `vm_handover` | `source_resumes_until_the_destination_has_written` | `write_of_a_resumed_source_fences_the_destination` |
| `vm_handover` | `write_after_a_pause_during_pre_copy_fences_nothing` | `migration_with_lost_pages_fails_and_can_be_repeated` |
| `vm_handover` | `destination_that_started_before_the_handover_does_not_use_it` | `write_of_a_resumed_source_fences_the_destination` |
| `vm_handover` | `requests_in_flight_migrate_while_the_sources_gateway_is_down` | `migration_fails_while_the_gateway_of_its_source_is_down` |
| `vm_handover` | `destination_without_a_handover_waits_for_one` | A migration needs no handover: `first_write_of_the_destination_fences_the_source` |
| `vm_handover` | `paused_destination_without_a_handover_waits_for_one` | `outage_at_the_destination_defers_the_check_to_the_first_request` |
| `vm_handover` | `paused_destination_that_could_not_read_the_record_waits_for_a_handover` | `outage_at_the_destination_defers_the_check_to_the_first_request` |
| `vm_handover` | `paused_vm_that_migrates_while_etcd_is_down_waits_for_a_handover` | `outage_at_the_destination_defers_the_check_to_the_first_request` |
| `vm_handover` | `paused_vm_that_migrates_while_its_new_gateway_is_down_waits_for_a_handover` | `outage_at_the_destination_defers_the_check_to_the_first_request` |
| `vm_handover` | `paused_restored_vm_does_not_resume_after_another_writer` | `paused_restored_vm_excludes_other_clients` |
| `vm_handover` | `paused_restored_vm_misses_no_write_of_a_connected_plain_client` | `restore_beside_a_connected_plain_client_is_refused` |
| `vm_handover` | `restore_under_a_handover_fences_a_connected_plain_client` | `restore_beside_a_connected_plain_client_is_refused` |
| `vm_handover` | `failed_restore_is_retried_under_the_same_handover` | `restore_is_repeated_after_its_qemu_has_crashed` |
| `vm_handover` | `handover_does_not_start_beside_the_destination_of_a_dead_host` | `dead_destination_host_does_not_block_the_next_migration` |
| `vm_handover` | `leftover_destination_does_not_use_a_command_for_another_vm` | `write_of_a_resumed_source_fences_the_destination` |
| `vm_handover` | `destination_of_one_vm_does_not_use_the_handover_of_another` | `write_of_a_resumed_source_fences_the_destination` |
| `vm_handover` | `vm_that_boots_under_an_open_handover_is_no_destination` | `migration_works_under_a_handover` |
| `vm_handover` | `saved_nbd_vm_is_not_restored_without_a_handover` | `restore_after_another_writer_is_refused` |
| `vm_handover` | `saved_vm_is_restored_under_a_handover` | `saved_vm_is_restored` |
| `vm_handover` | `migrated_vm_plugs_its_disk_again_after_a_refusal` | `disk_is_plugged_again_after_another_writer` |
| `vm_identity` | `migrated_vm_that_hot_plugs_a_disk_is_no_destination` | `disk_is_plugged_again_after_another_writer` |
| `vm_identity` | `migrated_vm_plugs_its_disk_again_without_a_handover` | `disk_is_plugged_again_after_another_writer` |
| `vm_lost_list` | `read_only_vm_does_not_return_after_a_writer` | `fenced_vm_stays_fenced` |
| `vm_lost_list` | `refused_vm_adds_the_volume_as_a_new_disk` | A process that is older than the process files gets no written volume |
| `vm_lost_list` | `numbered_read_only_disk_does_not_return_after_a_writer` | `hot_plugged_read_only_disk_does_not_return_after_a_writer` |
| `vm_lost_list` | `second_vm_behind_a_proxy_is_refused` | `test_named_attachments.py` |
| `vm_pre_copy` | `completed_read_migrates_after_a_restart` | `migration_with_lost_pages_fails_and_can_be_repeated` |
| `vm_pre_copy` | `guest_that_may_have_lost_pages_is_refused` | `migration_with_lost_pages_fails_and_can_be_repeated` |
| `vm_read_only_handover` | `second_vm_does_not_displace_a_read_only_destination` | `one_of_two_readers_migrates` |
| `vm_read_only_handover` | `read_only_destination_does_not_read_after_a_writer` | `forcing_command_fences_a_vm` |
| `vm_read_only_handover` | `read_only_destination_excludes_plain_writers` | `one_of_two_readers_migrates` |
| `vm_replug` | `disk_that_the_list_lacks_does_not_return_after_another_writer` | `gateway_that_cannot_save_a_process_file_refuses_the_vm` |
| `vm_replug` | `vhost_user_device_is_plugged_again_after_another_writer` | `disk_is_plugged_again_after_another_writer` |
| `vm_replug` | `presumed_unplug_lets_a_paused_vm_return_only_if_nothing_wrote` | `paused_vm_whose_socket_stays_closed_keeps_its_volume` |
| `vm_spurious_refusals` | `read_only_vm_reconnects_after_qemu_img_info` | `reader_continues_after_a_restart_and_an_inspection` |
| `vm_spurious_refusals` | `disk_is_plugged_again_if_nothing_else_wrote` | `interrupted_disk_is_plugged_again_if_nothing_else_wrote` |
| `vm_start` | `handover_end_waits_for_the_registration_of_a_restored_vm` | `vm_is_restored_while_a_node_is_down` |
| `vm_switchover` | `destination_does_not_write_after_an_unreported_resume_of_the_source` | `write_of_a_resumed_source_fences_the_destination` |
| `vm_switchover` | `waiting_write_completes` | No write waits for a source: `first_write_of_the_destination_fences_the_source` |
| `vm_switchover` | `source_continues_after_a_destination_with_a_waiting_write_is_stopped` | `source_continues_after_its_destination_has_read_and_exited` |
| `vm_switchover` | `destination_does_not_succeed_a_source_that_resumed_wrote_and_exited` | `write_of_a_resumed_source_fences_the_destination` |
| `vm_switchover` | `destination_does_not_succeed_a_source_that_resumed_wrote_and_crashed` | `write_of_a_resumed_source_fences_the_destination` |
| `vm_switchover` | `resume_before_the_migration_fences_nothing` | `event_before_the_migration_fences_nothing` |
| `vm_switchover` | `source_that_arrived_by_a_migration_reports_its_switchover` | `vm_migrates_onward_without_having_written` |
| `vm_switchover` | `switchover_before_the_destination_is_recorded_gives_one_writer` | `only_one_of_two_concurrent_first_writes_succeeds` |
| `vm_switchover` | `destination_is_recorded_after_its_gateway_restarts` | `first_writer_wins_across_a_gateway_restart` |
| `vm_switchover` | `paused_destination_has_no_queued_write_that_takes_the_volume` | `switchover_completes_the_available_requests` |
| `vm_switchover` | `paused_destination_runs_no_write_after_both_gateways_stop` | `migration_fails_while_the_gateway_of_its_source_is_down` |
| `vm_switchover` | `destination_without_a_source_excludes_new_plain_clients` | An incoming VM is no holder before its guest arrives: `restore_after_another_writer_is_refused` |
| `waiting_vms` | `destination_exits_before_its_paused_source` | `destination_writes_and_exits_before_its_paused_source` |
| `waiting_vms` | `live_reader_of_a_migrated_source_fences_nothing` | `live_reader_does_not_affect_a_migration` |
| `withdrawn_switchover` | `delayed_destination_does_not_fence_a_resumed_source` | `only_one_of_two_concurrent_first_writes_succeeds` |
| `wrong_handover_destination` | `handover_refuses_an_outdated_guest` | `outdated_guest_does_not_disturb_a_migration` |

Four scripts in `tests/reproductions/vm` became cluster tests:

| Script | Replacement |
|---|---|
| `full_queue_never_starts_after_migration` | `migration_fails_while_the_gateway_of_its_source_is_down` |
| `restart_during_pause_breaks_saved_state` | `save_of_a_paused_vm_with_a_running_queue_is_refused` |
| `restore_without_handover_waits` | `saved_vm_is_restored` |
| `paused_vm_loses_volume` | `paused_vm_whose_socket_stays_closed_keeps_its_volume` |

## What the ported tests found

| Finding | Outcome |
|---|---|
| A saved guest was restored on a new, empty volume with its old volume's name. A running vhost-user VM reached such a volume through the link without an id. | Fixed. The rule that lets a migration copy a disk into an unwritten volume had admitted both. |
| A vhost-user destination waited for etcd after the switchover. | Fixed |
| A plain reader in standby read the data of a new writer. | Fixed |
| A plain NBD client cannot be the source of a migration to a VM. | [Open](bugs/plain_source_cannot_migrate.md) |

Two expectations about QEMU were wrong. After a refusal at the source, QEMU 7.2 does not close the migration's socket, so the destination keeps
waiting. And QEMU flushes a writable NBD disk before it asks for the token, so an outage of the source's gateway delays that switchover.

With `--migration-count 50` on QEMU 10, four runs (both front ends, trusted and confined gateways) had 156 completed, 25 cancelled and 19 failed
migrations. None lost a write or gave two writers, and the source ran on after each one that did not complete.
