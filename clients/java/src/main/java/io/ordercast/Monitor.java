package io.ordercast;

import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;

/** The lock of all state of a connection, and the condition on which its calls wait. */
final class Monitor {
  /** A call of the application. */
  interface Call<T> {
    T run() throws OrdercastException, InterruptedException;
  }

  private final ReentrantLock lock = new ReentrantLock();
  private final Condition change = lock.newCondition();

  void lock() {
    lock.lock();
  }

  void unlock() {
    lock.unlock();
  }

  <T> T runCall(Call<T> call) throws OrdercastException, InterruptedException {
    lock.lockInterruptibly();
    try {
      return call.run();
    } finally {
      lock.unlock();
    }
  }

  <T> T readState(Supplier<T> reader) {
    lock.lock();
    try {
      return reader.get();
    } finally {
      lock.unlock();
    }
  }

  void signalChange() {
    change.signalAll();
  }

  void awaitChange(double deadline) throws InterruptedException {
    if (deadline == Clock.NEVER) {
      change.await();
    } else {
      change.awaitNanos((long) ((deadline - Clock.readTime()) * 1e6));
    }
  }
}
