#pragma once

// Audits the commands that sign certificates. They work without etcd, so each leaves its line in a
// file of the cluster directory, and the next command that connects with that directory's
// configuration moves the line to etcd.

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "base/task.h"
#include "metadata/key_value_store.h"

namespace walbd {

// Records that `action` has been done for `names` with the CA key in `directory`, unless `names` is
// empty. A failure is logged with the line.
void DeferAuditLine(const std::filesystem::path& directory, std::string_view action,
                    const std::vector<std::string>& names);

// Moves the deferred lines of `directory` to etcd, oldest first. Neither an interruption nor a
// concurrent call repeats a line.
Task<Status> PublishDeferredAuditLines(KeyValueStore& store, std::filesystem::path directory);

}  // namespace walbd
