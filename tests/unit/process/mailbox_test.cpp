#include "process/messaging/mailbox.h"

#include <gtest/gtest.h>

#include "process/accounting/memory_share.h"

namespace alate {
namespace {

class PaidListTest : public testing::Test {
 protected:
  void push_paid_list(int64_t last) {
    const Value prefix[] = {Value::from_fixnum(0)};
    mailbox.push_list(prefix, make_message(Value::from_fixnum(last)), &payer);
  }
  void take_messages() { mailbox.append_taken(mailbox.detach_incoming()); }

  MemoryShare payer{std::make_shared<MemoryBudget>(), 2, {}};
  Mailbox mailbox;
};

TEST_F(PaidListTest, CountsTowardItsPayerAndNotTheMailbox) {
  push_paid_list(1);
  EXPECT_EQ(mailbox.get_incoming_bytes(), 0);
  EXPECT_GT(payer.get_used_bytes(), 0);
  EXPECT_LE(payer.get_used_bytes(), MemoryShare::kWatchBytes);
  mailbox.push_message(make_message(kTrue));
  push_paid_list(2);
  take_messages();
  EXPECT_EQ(mailbox.get_taken_bytes(), sizeof(Message));
  EXPECT_EQ(mailbox.count_messages(), 3);
  mailbox.clear();
  EXPECT_EQ(mailbox.get_taken_bytes(), 0);
  EXPECT_EQ(payer.get_used_bytes(), 0);
  EXPECT_EQ(payer.get_notice_bytes(), 0);
}

}  // namespace
}  // namespace alate
