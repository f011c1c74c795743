#pragma once

// In a post-copy migration, the destination's guest runs while its memory is still arriving. A
// missing page is a hole in the shared file, and a plain access would fill that hole with zeros.
//
// The back end never waits in a page fault, because other guests share its thread. It registers its
// mappings with a userfaultfd on which an access to a hole fails, probes each range before it uses
// it, and delays a request until the front end has received its pages. It does not ask the front
// end for pages (journal/post-copy.md).

#include <cstdint>
#include <span>

#include "base/result.h"
#include "io/file_descriptor.h"

namespace walbd::vhost_user {

// Returns a userfaultfd that needs no privilege and never has an event.
Result<FileDescriptor> OpenUserfaultfd();

// Until `userfaultfd` is closed, an access to a hole in `pages` raises SIGBUS and leaves the hole.
Status RegisterPages(const FileDescriptor& userfaultfd, std::span<uint8_t> pages);

// Returns whether the registered range `bytes` has no hole.
bool ArePagesPresent(std::span<uint8_t> bytes);

// Returns whether a process has a thread with the name of QEMU's page fault thread, which runs from
// the switchover until the last page has arrived. Any user can read thread names, but before 11.0
// QEMU sets them only with `-name debug-threads=on`. Also returns true if threads start or exit
// during every scan. Fails with kPermissionDenied if /proc does not show the process.
Result<bool> HasPostCopyThread(uint32_t process_id);

// Returns whether a QEMU process is receiving pages by post-copy. QEMU does not tell that to a
// connection that begins after the switchover. Falls back to HasPostCopyThread if /proc does not
// show the process's file descriptors.
Result<bool> IsReceivingPostCopy(uint32_t process_id);

// Fails unless all of the above work on this host, and for `process_id` without the fallback.
Status CheckPostCopySupport(uint32_t process_id);

// Fails if IsReceivingPostCopy could miss a post-copy of this QEMU, whose devices exist.
Status CheckPostCopyIsDetectable(uint32_t process_id);

}  // namespace walbd::vhost_user
