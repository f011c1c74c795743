#pragma once

#include <memory>
#include <utility>
#include <variant>

namespace walbd {

// A member that tells a method whether a callback has destroyed the object:
//   const Lifetime::Observer observer = lifetime_.Observe();
//   callback();
//   if (observer.expired()) return;
class Lifetime {
 public:
  using Observer = std::weak_ptr<std::monostate>;

  Observer Observe() const { return token_; }

  // Wraps `callback` so that it does nothing once the object is destroyed.
  auto Guard(auto callback) const {
    return [observer = Observe(),
            callback = std::move(callback)]<typename... Args>(Args&&... args) mutable {
      if (!observer.expired()) callback(std::forward<Args>(args)...);
    };
  }

 private:
  std::shared_ptr<std::monostate> token_ = std::make_shared<std::monostate>();
};

}  // namespace walbd
