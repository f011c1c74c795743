#pragma once

// The metrics of each kind of process. Each object has started, and outlives the sampler's scrapes.

#include "controller/controller.h"
#include "gateway/gateway.h"
#include "metrics/loop_sampler.h"
#include "node/node.h"

namespace walbd {

// `main_loop` is the loop of the main thread, which talks to etcd.
void AddProcessMetrics(LoopSampler& sampler, UringLoop& main_loop, const std::string& version);
void AddNodeMetrics(LoopSampler& sampler, const Node& node);
// `exports_volume_series` adds series for each attached volume.
void AddGatewayMetrics(LoopSampler& sampler, const Gateway& gateway, bool exports_volume_series);
void AddControllerMetrics(LoopSampler& sampler, UringLoop& loop, const Controller& controller);

}  // namespace walbd
