#pragma once

// The token that carries a guest's versions through a migration or a saved state (P7). It is an
// encoded ProcessState that has only disks. The functions have no effects beyond their arguments.

#include <string>
#include <string_view>

#include "gateway/process_state.h"

namespace walbd {

// Fails if the guest's memory may lack the data of a completed request, or a disk's version is
// lost.
Status CheckGuestIsComplete(const ProcessState& state);

// The token omits the disks whose GuestState is unknown.
std::string MakeToken(const ProcessState& state);

// Gives the disks of `state` their GuestState from `token`, which is untrusted. An error means that
// `Load` must fail. `state` changes then too, so that a guest which runs anyway is not served.
Status ApplyToken(ProcessState& state, std::string_view token);

}  // namespace walbd
