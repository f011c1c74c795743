#include "replica/progress_receipts.h"

#include "base/codec.h"

namespace walbd {
namespace {

// The encoding is shorter than any layout's, even with the 16 bytes that stand for the shards'
// positions, so a receipt's signature is never valid for a layout.
struct SignedStatement {
  uint64_t store_id = 0;
  uint64_t run_id = 0;
  uint64_t boot_count = 0;
  uint64_t durable_position = 0;

  static void VisitFields(auto& self, auto& visit) {
    visit(self.store_id, self.run_id, self.boot_count, self.durable_position);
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
                        initial_progress_.HasPositionBehind(receipt.progress);
  return is_ahead && receipt.run_id != context_.GetRunId() &&
         AreSignaturesEqual(receipt.signature, ComputeSignature(receipt));
}

LayoutSignature ProgressReceipts::ComputeSignature(const ProgressReceipt& receipt) const {
  const SignedStatement statement{context_.GetStore().GetIdentity().store_id, receipt.run_id,
                                  receipt.progress.boot_count, receipt.progress.durable_position};
  const LayoutKey& key = context_.GetLayoutKey();
  const std::vector<uint64_t>& positions = receipt.progress.shard_positions;
  if (positions.empty()) return SignBytes(Encode(statement), key);
  return SignBytes(Encode(statement, SignBytes(Encode(positions), key)), key);
}

}  // namespace walbd
