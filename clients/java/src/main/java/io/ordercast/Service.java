package io.ordercast;

/** The delivery guarantee of a message. */
public enum Service {
  /** Delivered in the one agreed order. */
  AGREED,
  /** Delivered in the agreed order, and only after every active daemon holds the payload. */
  SAFE
}
