#pragma once

// Every exported metric. scripts/update-reference.py writes docs/metrics.md from this table.

#include <algorithm>
#include <array>
#include <string_view>

namespace walbd {

// All strings are literals.
struct MetricDefinition {
  std::string_view name;
  std::string_view help;
  std::string_view label_names{};  // Separated by spaces, without the common label `process`.
};

inline constexpr auto kMetricDefinitions = std::to_array<MetricDefinition>({
    {"walbd_build_info", "Always 1", "version"},
    {"process_start_time_seconds", "Start of the process, since the Unix epoch"},
    {"process_cpu_seconds_total", "User and system time, polling included"},
    {"walbd_certificate_expiry_timestamp_seconds", "Expiry of the certificate for new connections"},
    {"walbd_loop_responsive", "1 if the event loop answered this scrape in time", "loop"},
    {"walbd_loop_busy_seconds_total", "Time spent on work. A rate near 1 means saturation", "loop"},
    {"walbd_events_total", "Infrequent events, such as `writer.read_hedged`", "event"},

    {"walbd_store_up", "1 while the store serves. Its other series exist only then", "store"},
    {"walbd_store_capacity_bytes", "Size of the block region", "store"},
    {"walbd_store_reservable_bytes", "The capacity times `overcommit_ratio`", "store"},
    {"walbd_store_reserved_bytes", "Full size of the replicas", "store"},
    {"walbd_store_allocated_bytes", "Space in use", "store"},
    {"walbd_store_journal_size_bytes", "Size of the journal", "store"},
    {"walbd_store_journal_used_bytes",
     "Journal space that is `unflushed`, which throttles writes, or `retained` for a lagging peer, "
     "which does not",
     "store cause"},
    {"walbd_store_spilled_bytes", "Uncommitted entries moved out of the journal", "store"},
    {"walbd_store_appended_bytes_total", "Data appended by replicas", "store"},
    {"walbd_store_read_bytes_total", "Data read by clients, peers and the scrub", "store"},
    {"walbd_store_written_bytes_total", "Device writes to the `journal`, `blocks` or `metadata`",
     "store region"},
    {"walbd_store_flusher_busy_seconds_total", "Time with block-region writes in flight", "store"},
    {"walbd_store_throttle_delay_seconds_total", "Time during which appends were delayed", "store"},
    {"walbd_store_journal_write_duration_seconds", "Histogram of synchronous journal writes",
     "store"},
    {"walbd_store_read_duration_seconds", "Histogram of clients' reads within the store", "store"},
    {"walbd_store_replicas", "Replicas by state", "store state"},
    {"walbd_store_resync_size_bytes", "Size of the resyncs in progress", "store"},
    {"walbd_store_resync_remaining_bytes", "Data that the resyncs have yet to copy", "store"},
    {"walbd_store_checksum_errors_total", "Blocks that failed their checksum", "store"},
    {"walbd_store_damaged_blocks", "Known damaged blocks that await repair", "store"},

    {"walbd_gateway_request_duration_seconds",
     "Histogram from a request's arrival to its reply, delays by rate limits included",
     "operation"},
    {"walbd_gateway_request_bytes_total", "Data of completed requests", "operation"},
    {"walbd_gateway_stalled_volumes",
     "Volumes whose attach or request has waited 5 s, other than for a rate limit, or for which a "
     "VM waits"},
    {"walbd_gateway_outstanding_requests", "Requests that await their reply"},
    {"walbd_gateway_volumes", "Volumes with a session"},
    {"walbd_gateway_replica_lag_entries",
     "Committed entries that each volume's slowest voter lacks, summed"},
    {"walbd_volume_requests_total", "Completed requests", "volume operation"},
    {"walbd_volume_request_seconds_total", "Duration of completed requests", "volume operation"},
    {"walbd_volume_request_bytes_total", "Data of completed requests", "volume operation"},

    {"walbd_controller_leader", "1 if this controller leads the cluster"},
    {"walbd_etcd_alarms", "Alarms that make etcd refuse writes"},
    {"walbd_controller_survey_age_seconds", "Age of the leader's last survey of the stores"},
    {"walbd_controller_repairs", "Volumes whose repair is `queued`, `running` or `failed`",
     "state"},
    {"walbd_cluster_volumes", "Volumes that are `ok`, `degraded` or `unavailable`", "health"},
    {"walbd_cluster_single_copy_volumes", "Volumes with at most one current replica"},
    {"walbd_cluster_replicas", "Replicas by condition", "condition"},
    {"walbd_cluster_moves", "Replicas that are moving to another store"},
    {"walbd_cluster_mass_outage", "1 while a mass outage delays replacements"},
});

// A `name` that is not in kMetricDefinitions does not compile.
consteval MetricDefinition GetMetric(std::string_view name) {
  return *std::ranges::find(kMetricDefinitions, name, &MetricDefinition::name);
}

}  // namespace walbd
