package io.ordercast;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.LockSupport;

/** A call on its own thread. */
final class BackgroundCall<T> {
  /** A call without a result. */
  interface Action {
    void run() throws Exception;
  }

  private final FutureTask<T> task;
  private final Thread thread;

  BackgroundCall(Callable<T> call) {
    task = new FutureTask<>(call);
    thread = new Thread(task);
    thread.start();
  }

  /**
   * Returns once {@code action} waits on a connection's condition. The result is the thread's
   * interrupt status.
   */
  static BackgroundCall<Boolean> startWaitingAction(Action action) throws InterruptedException {
    BackgroundCall<Boolean> call =
        new BackgroundCall<>(
            () -> {
              action.run();
              return Thread.interrupted();
            });
    while (!(LockSupport.getBlocker(call.thread) instanceof Condition)) {
      assertFalse(call.task.isDone());
      Thread.sleep(1);
    }
    return call;
  }

  void interruptThread() {
    thread.interrupt();
  }

  T awaitResult() throws ExecutionException, InterruptedException {
    return task.get();
  }

  Class<?> awaitFailureClass() {
    return assertThrows(ExecutionException.class, task::get).getCause().getClass();
  }
}
