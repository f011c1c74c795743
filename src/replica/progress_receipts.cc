#include "replica/progress_receipts.h"

#include "base/codec.h"

namespace walbd {
namespace {

// The encoding is shorter than any layout's, so a receipt's signature is never valid for a layout.
struct SignedStatement {
  uint64_t store_id = 0;
  uint64_t run_id = 0;
  StoreProgress progress;

  static void VisitFields(auto& self, auto& visit) {
    visit(self.store_id, self.run_id, self.progress);
  }
};

}  // namespace

ProgressReceipt ProgressReceipts::CreateReceipt() const {
  ProgressReceipt receipt{.run_id = context_.GetRunId(),
                          .progress = context_.GetStore().GetProgress()};
  receipt.signature = ComputeSignature(receipt);
  return receipt;
}

bool ProgressReceipts::ProvesRollback(const ProgressReceipt& receipt) const {
  const bool is_ahead = receipt.progress.boot_count >= initial_progress_.boot_count ||
                        receipt.progress.durable_position > initial_progress_.durable_position;
  return is_ahead && receipt.run_id != context_.GetRunId() &&
         AreSignaturesEqual(receipt.signature, ComputeSignature(receipt));
}

LayoutSignature ProgressReceipts::ComputeSignature(const ProgressReceipt& receipt) const {
  const SignedStatement statement{context_.GetStore().GetIdentity().store_id, receipt.run_id,
                                  receipt.progress};
  return SignBytes(Encode(statement), context_.GetLayoutKey());
}

}  // namespace walbd
