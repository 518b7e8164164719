package io.qjfs.server.dispatch;

import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Predicate;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Divides one thread's time equally among accounts: the next element belongs to the account that
 * has used the least. An account below its share therefore never waits for a backlog. See
 * journal/overload.md. Not thread-safe.
 */
public final class FairQueue<T> {
  /** An account stays first for up to this long, so that its replies share socket writes. */
  private static final long QUANTUM_NANOS = 400_000;

  /** Many accounts get shorter quanta, so that each has a reply before its clients time out. */
  private static final long ROUND_NANOS = 100_000_000;

  private static final long MIN_ROUND_NANOS = ROUND_NANOS / 20;
  private static final long PERIOD_NANOS = ROUND_NANOS / 2;

  /** How far an idle account may fall behind the busy ones. */
  private static final long MAX_CREDIT_NANOS = 2 * QUANTUM_NANOS;

  private static final int MAX_IDLE_ACCOUNT_COUNT = 16_384;

  private record Entry<T>(T element, long rank, long estimatedNanos)
      implements Comparable<Entry<T>> {
    @Override
    public int compareTo(Entry<T> other) {
      return Long.signum(rank - other.rank);
    }
  }

  private static final class Account<T> implements Comparable<Account<T>> {
    final PriorityQueue<Entry<T>> entries = new PriorityQueue<>();
    long usedNanos;

    /** The value of usedNanos at which the account's next or current quantum ends. */
    long priorityNanos;

    @Override
    public int compareTo(Account<T> other) {
      return Long.compare(priorityNanos, other.priorityNanos);
    }
  }

  private final PriorityQueue<Account<T>> busyAccounts = new PriorityQueue<>();
  private Long2ObjectHashMap<Account<T>> accounts = new Long2ObjectHashMap<>();

  /** The time that an account would have used if it had always been busy. */
  private long shareNanos;

  /** What the elements are charged while ROUND_NANOS pass on the clock. */
  private long roundNanos = ROUND_NANOS;

  private boolean hasPeriod;
  private long periodStartNanos;
  private long periodChargeNanos;
  private int size;

  public boolean isEmpty() {
    return size == 0;
  }

  public int getSize() {
    return size;
  }

  /** Within one account, the element with the lowest {@code rank} is first. */
  public void addElement(T element, long accountId, long rank, long estimatedNanos) {
    Account<T> account = getAccount(accountId);
    if (account.entries.isEmpty()) {
      account.usedNanos = Math.max(account.usedNanos, shareNanos - MAX_CREDIT_NANOS);
    }
    addEntry(account, new Entry<>(element, rank, estimatedNanos));
  }

  /** Reverts the removal of an element, and its charge. */
  public void returnElement(T element, long accountId, long rank, long estimatedNanos) {
    Account<T> account = getAccount(accountId);
    account.usedNanos -= estimatedNanos;
    periodChargeNanos -= estimatedNanos;
    addEntry(account, new Entry<>(element, rank, estimatedNanos));
  }

  private Account<T> getAccount(long accountId) {
    Account<T> account = accounts.get(accountId);
    if (account == null) {
      account = new Account<>();
      account.usedNanos = shareNanos - MAX_CREDIT_NANOS;
      accounts.put(accountId, account);
    }
    return account;
  }

  private void addEntry(Account<T> account, Entry<T> entry) {
    account.entries.add(entry);
    size++;
    if (account.entries.size() == 1) {
      insertAccount(account);
      if (accounts.size() > busyAccounts.size() + MAX_IDLE_ACCOUNT_COUNT) {
        accounts.values().removeIf(candidate -> candidate.entries.isEmpty());
      }
    }
  }

  private void insertAccount(Account<T> account) {
    long quantumNanos = Math.min(QUANTUM_NANOS, getNanosPerRound());
    long firstNanos = account.entries.element().estimatedNanos();
    account.priorityNanos =
        account.usedNanos
            + Math.max(firstNanos, Math.min(quantumNanos, firstNanos * account.entries.size()));
    busyAccounts.add(account);
  }

  private long getNanosPerRound() {
    return roundNanos / (busyAccounts.size() + 1);
  }

  /**
   * Call it regularly during a backlog. Clients time out by the clock, of which the elements may
   * get only a small part: sockets, other queues and other threads take the rest.
   */
  public void recordTime(long nowNanos) {
    long elapsedNanos = nowNanos - periodStartNanos;
    if (hasPeriod) {
      if (elapsedNanos < PERIOD_NANOS) {
        return;
      }
      long measuredNanos = (long) ((double) periodChargeNanos / elapsedNanos * ROUND_NANOS);
      roundNanos = Math.clamp(measuredNanos, MIN_ROUND_NANOS, ROUND_NANOS);
    }
    hasPeriod = size > 0;
    periodStartNanos = nowNanos;
    periodChargeNanos = 0;
  }

  /** Also charges the element's estimated time. */
  public T removeFirst() {
    Account<T> account = selectAccount();
    Entry<T> entry = account.entries.remove();
    shareNanos = Math.max(shareNanos, Math.min(account.priorityNanos, account.usedNanos));
    account.usedNanos += entry.estimatedNanos();
    periodChargeNanos += entry.estimatedNanos();
    if (account.entries.isEmpty()) {
      busyAccounts.remove();
    }
    size--;
    return entry.element();
  }

  private Account<T> selectAccount() {
    Account<T> account = busyAccounts.element();
    while (account.usedNanos >= account.priorityNanos) {
      insertAccount(busyAccounts.remove());
      account = busyAccounts.element();
    }
    return account;
  }

  /**
   * Adds the difference between a removed element's measured and estimated time, but puts the
   * account at most one round ahead, or its clients would time out. The measured time also includes
   * any preemption of the thread.
   */
  public void correctCharge(long accountId, long deltaNanos) {
    Account<T> account = getAccount(accountId);
    long limitNanos =
        Math.clamp(shareNanos + getNanosPerRound() - account.usedNanos, 0, getNanosPerRound());
    account.usedNanos += Math.min(deltaNanos, limitNanos);
    periodChargeNanos += Math.min(deltaNanos, limitNanos);
  }

  /** Keeps the charges of one backlog from affecting the next. */
  public void resetChargesIfEmpty() {
    if (size == 0 && !accounts.isEmpty()) {
      // Clearing the map would take time in proportion to the largest backlog so far.
      accounts = new Long2ObjectHashMap<>();
      hasPeriod = false;
    }
  }

  /** Returns the removed elements. */
  public List<T> removeElements(Predicate<? super T> filter) {
    List<T> removed = new ArrayList<>();
    for (Account<T> account : busyAccounts) {
      account.entries.removeIf(
          entry -> filter.test(entry.element()) && removed.add(entry.element()));
    }
    busyAccounts.removeIf(account -> account.entries.isEmpty());
    size -= removed.size();
    return removed;
  }
}
