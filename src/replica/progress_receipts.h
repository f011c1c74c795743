#pragma once

#include "protocol/writer_messages.h"
#include "replica/store_context.h"

namespace walbd {

// Signs and verifies receipts. A store accepts a confined gateway's report of a rollback only with
// a receipt that the store has signed.
class ProgressReceipts {
 public:
  explicit ProgressReceipts(StoreContext& context)
      : context_(context), initial_progress_(context.GetInitialProgress()) {}

  // Returns a receipt for the store's present progress.
  ProgressReceipt CreateReceipt() const;
  // Whether an earlier run of this store signed `receipt`, and this run started behind it.
  bool ProvesRollback(const ProgressReceipt& receipt) const;

 private:
  LayoutSignature ComputeSignature(const ProgressReceipt& receipt) const;

  StoreContext& context_;
  const StoreProgress initial_progress_;
};

}  // namespace walbd
