#pragma once

#include <memory>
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

 private:
  std::shared_ptr<std::monostate> token_ = std::make_shared<std::monostate>();
};

}  // namespace walbd
