#include "gateway/attach_limiter.h"

#include <utility>

namespace walbd {

AttachLimiter::Permit::Permit(AttachLimiter& limiter)
    : limiter_(limiter),
      list_(&limiter.waiting_permits_),
      position_(list_->insert(list_->end(), this)),
      expiry_timer_(limiter.loop_, [this] { Release(); }) {
  limiter_.admission_timer_.Defer();
}

void AttachLimiter::Permit::Release() {
  if (list_ == nullptr) return;
  std::exchange(list_, nullptr)->erase(position_);
  limiter_.admission_timer_.Defer();
}

void AttachLimiter::AdmitWaitingPermits() {
  while (!waiting_permits_.empty() && admitted_permits_.size() < kMaxAdmittedCount) {
    Permit& permit = *waiting_permits_.front();
    admitted_permits_.splice(admitted_permits_.end(), waiting_permits_, permit.position_);
    permit.list_ = &admitted_permits_;
    permit.expiry_timer_.Start(kPermitLifetime);
    permit.admitted_.MakeCallback()();
  }
}

}  // namespace walbd
