#include "controller/volume_creator.h"

#include <utility>

#include "controller/volume_creation.h"

namespace walbd {
namespace {

constexpr Duration kSharedSurveyLifetime = 1s;

}  // namespace

Task<Result<VolumeLayout>> VolumeCreator::CreateVolume(ClusterAccess cluster, VolumeSpec spec) {
  if (refresh_task_.GetTaskCount() == 0 && cluster_.stores.GetLoop().GetTime() >= expiry_time_) {
    refresh_task_.Spawn(RefreshSurvey());
  }
  if (refresh_task_.GetTaskCount() > 0) co_await surveyed_.Wait();
  if (!survey_) co_return std::unexpected(survey_.error());
  const std::shared_ptr<SharedSurvey> survey = *survey_;
  if (!IsNearlyFull(survey->topology, survey->placer, spec)) {
    Result<VolumeLayout> layout = co_await CreatePlacedVolume(
        cluster, survey->topology, survey->placer, survey->confirmer, spec);
    if (layout || (layout.error().code != ErrorCode::kNoSpace &&
                   layout.error().code != ErrorCode::kUnavailable))
      co_return layout;
  }
  expiry_time_ = {};
  co_return co_await walbd::CreateVolume(cluster, spec);
}

Task<> VolumeCreator::RefreshSurvey() {
  Result<Topology> topology = co_await ReadTopology(cluster_.metadata);
  if (topology) {
    SurveyRequests requests = RequestStatistics(*topology);
    const Survey survey = co_await SurveyStores(cluster_.stores, *topology, std::move(requests));
    survey_ = std::make_shared<SharedSurvey>(cluster_, std::move(*topology), survey);
    expiry_time_ = cluster_.stores.GetLoop().GetTime() + kSharedSurveyLifetime;
  } else {
    survey_ = std::unexpected(topology.error());
  }
  surveyed_.NotifyAll();
}

}  // namespace walbd
