#pragma once

#include <memory>
#include <utility>

#include "node/node.h"
#include "process/workers/background_pool.h"

namespace alate {

/// Runs `work` on a thread of `pool`, and passes its result to `on_done` under the NodeLock, which
/// also covers the destruction of `on_done`. Work with the same non-null `order_key` runs in order.
template <typename Work, typename Callback>
void call_in_background(BackgroundPool& pool, Work work, Callback on_done,
                        const void* order_key = nullptr) {
  const auto callback = std::make_shared<Callback>(std::move(on_done));
  pool.submit_work(order_key != nullptr ? order_key : callback.get(),
                   [work = std::move(work), callback] {
                     const auto result = work();
                     const NodeLock lock;
                     std::exchange(*callback, nullptr)(result);
                   });
}

}  // namespace alate
