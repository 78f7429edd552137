#pragma once

#include <gtest/gtest.h>

// An expected failure: passes only while `promise_holds` is false. Check the set-up with ordinary assertions first, so
// that only the bug's symptom satisfies it.
#define EXPECT_KNOWN_BUG(number, promise_holds) \
  EXPECT_FALSE(promise_holds) << "Bug " << (number) << " no longer shows. Assert the promise, and update the README."
