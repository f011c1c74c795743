#pragma once

// Every change that an operator or an orchestrator can request, as a struct and an overload of
//
//   Task<Result<T>> ExecuteOperation(ClusterAccess cluster, SomeOperation operation);
//
// It validates all of its arguments, writes the audit log before and after the change, prints
// nothing and asks nothing. So a front end only parses, confirms and formats. The ErrorCode says
// what the caller can do:
//
//   kInvalidArgument          Nothing has changed, and the same request always fails.
//   kNotFound, kAlreadyExists A named volume, node or gateway is absent, or the name is taken.
//   kConflict                 The object is in use, or has changed since the caller examined it.
//   kNoSpace                  The cluster is full.
//   kPermissionDenied         The process's certificate may not make the change.
//   kUnavailable, kTimeout    The change may have been made in part. Repeat the request.
//
// The comments at the top of controller/admin.h apply.

#include "admin/attachment_operations.h"  // IWYU pragma: export
#include "admin/clone_operations.h"       // IWYU pragma: export
#include "admin/node_operations.h"        // IWYU pragma: export
#include "admin/snapshot_operations.h"    // IWYU pragma: export
#include "admin/volume_operations.h"      // IWYU pragma: export
